<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bwbroker</groupId>
    <artifactId>bwbroker-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>bwbroker-client</artifactId>
  <description>The Java client.</description>

  <dependencies>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
