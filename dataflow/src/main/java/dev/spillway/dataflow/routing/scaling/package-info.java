/**
 * Decides how many workers a router needs, and on which hosts. These classes only compute: the
 * router passes its measurements in, and carries out the result.
 */
package dev.spillway.dataflow.routing.scaling;
