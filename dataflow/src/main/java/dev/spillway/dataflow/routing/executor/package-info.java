/**
 * The router's model of its connected executors: their state, their speed and their running
 * attempts. It makes no scheduling decision.
 */
package dev.spillway.dataflow.routing.executor;
