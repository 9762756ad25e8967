/** The threads, queues, metrics and identity that all stages of one node share. */
package dev.spillway.dataflow.runtime;
