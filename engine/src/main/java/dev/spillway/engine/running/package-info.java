/** The state that a long window keeps from step to step. Start at {@code RunningState}. */
package dev.spillway.engine.running;
