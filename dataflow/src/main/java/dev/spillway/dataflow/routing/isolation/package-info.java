/**
 * Keeps a failing or slow UDF from delaying other views. {@code PoisonIsolator} finds the records
 * that crash or hang executors, and {@code PoolAssignments} and {@code ResidentReservations} decide
 * which executors each group of views may use.
 */
package dev.spillway.dataflow.routing.isolation;
