<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
    <modelVersion>4.0.0</modelVersion>
    <parent>
        <groupId>braid</groupId>
        <artifactId>braid-parent</artifactId>
        <version>0.3.0</version>
    </parent>
    <artifactId>braid-kafka</artifactId>
    <description>The Kafka door.</description>

    <dependencies>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-server</artifactId>
            <version>${project.version}</version>
        </dependency>
        <!-- For its message and record classes, which are not a stable API: keep the version pinned. -->
        <dependency>
            <groupId>org.apache.kafka</groupId>
            <artifactId>kafka-clients</artifactId>
            <version>4.4.0</version>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-local</artifactId>
            <version>${project.version}</version>
            <scope>test</scope>
        </dependency>
    </dependencies>
</project>
