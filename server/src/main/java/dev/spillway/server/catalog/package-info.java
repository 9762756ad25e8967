/** Plans and commits changes of the catalog, and stores the jars of its functions. */
package dev.spillway.server.catalog;
