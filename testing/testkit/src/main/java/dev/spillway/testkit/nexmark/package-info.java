/** The Nexmark workload: its events, the expected rows of each query, and a checked run. */
package dev.spillway.testkit.nexmark;
