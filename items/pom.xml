<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.meander</groupId>
    <artifactId>meander</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>meander-items</artifactId>
  <description>What ranges hold and serve: homes, ground, queries and drops</description>
  <dependencies>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-replica</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-index</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
