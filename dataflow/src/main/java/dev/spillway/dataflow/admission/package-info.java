/**
 * Decides which input a node accepts. {@link dev.spillway.dataflow.admission.AdmissionController}
 * is the entry point.
 */
package dev.spillway.dataflow.admission;
