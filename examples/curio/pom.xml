<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.spillway</groupId>
    <artifactId>spillway</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>curio-udf</artifactId>

  <properties>
    <!-- The model stands for a customer's code and is kept as delivered. -->
    <errorprone.options>-Xplugin:ErrorProne -Xep:OperatorPrecedence:OFF</errorprone.options>
  </properties>

  <build>
    <finalName>curio-udf</finalName>
  </build>
</project>
