package dev.spillway.sql;

/** The content of a SQL file, and its name without the directory. */
public record SqlFile(String name, String text) {}
