/**
 * The published results: their offsets, their archives, and their deletion by age and size. Start
 * at {@code ResultIndex}.
 */
package dev.spillway.log.state.result;
