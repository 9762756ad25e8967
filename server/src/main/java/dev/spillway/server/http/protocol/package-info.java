/** HTTP mechanics without application logic: connections, routing, access control, responses. */
package dev.spillway.server.http.protocol;
