/** Times the HTTP interface under many small producers and many subscribers. */
package dev.spillway.testkit.http;
