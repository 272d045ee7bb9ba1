<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sagaledger</groupId>
    <artifactId>sagaledger-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>sagaledger-ledger</artifactId>
  <description>Accounts, holds, limits and fees</description>
  <dependencies>
    <dependency>
      <groupId>io.sagaledger</groupId>
      <artifactId>sagaledger-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.carrotsearch</groupId>
      <artifactId>hppc</artifactId>
    </dependency>
  </dependencies>
</project>
