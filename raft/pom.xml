<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.meander</groupId>
    <artifactId>meander</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>meander-raft</artifactId>
  <description>Consensus as a state machine without I/O</description>
  <dependencies>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
