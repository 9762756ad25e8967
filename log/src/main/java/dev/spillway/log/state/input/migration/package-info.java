/** The rules of the watermark at feature level 1, for replay and for clusters before an upgrade. */
package dev.spillway.log.state.input.migration;
