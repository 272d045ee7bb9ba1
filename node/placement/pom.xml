<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sagaledger</groupId>
    <artifactId>sagaledger-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>sagaledger-placement</artifactId>
  <description>The cluster map, replica moves and draining</description>
  <dependencies>
    <dependency>
      <groupId>io.sagaledger</groupId>
      <artifactId>sagaledger-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.sagaledger</groupId>
      <artifactId>sagaledger-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
