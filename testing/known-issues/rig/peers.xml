<?xml version="1.0" encoding="UTF-8"?>
<!-- The class path of other programs. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
    <modelVersion>4.0.0</modelVersion>
    <groupId>braid</groupId>
    <artifactId>braid-known-issues</artifactId>
    <version>0</version>

    <dependencies>
        <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><version>1.7.36</version></dependency>
        <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId><version>1.7.36</version></dependency>
    </dependencies>

    <build>
        <plugins>
            <plugin><artifactId>maven-dependency-plugin</artifactId><version>3.8.1</version></plugin>
        </plugins>
    </build>

    <profiles>
        <profile>
            <id>kafka</id>
            <dependencies>
                <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>4.4.0</version></dependency>
                <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka-streams</artifactId><version>4.4.0</version></dependency>
            </dependencies>
        </profile>
    </profiles>
</project>
