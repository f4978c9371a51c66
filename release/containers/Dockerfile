# An example. Build it in the folder of an unpacked release:
#   docker build -t braid -f containers/Dockerfile .
FROM eclipse-temurin:17-jre

RUN useradd --system --uid 7400 --user-group braid && install -d -o braid -g braid /var/lib/braid
COPY bin /opt/braid/bin
COPY conf /opt/braid/conf
COPY lib/braid.jar /opt/braid/lib/

ENV PATH=/opt/braid/bin:$PATH \
    BRAID_CONF_DATA=/var/lib/braid/data \
    BRAID_CONF_LISTEN=0.0.0.0:7400

USER 7400
VOLUME /var/lib/braid
EXPOSE 7400 7401 7402

# The launcher becomes the JVM, so SIGTERM reaches the node, which hands over its leaderships.
ENTRYPOINT ["braid"]
CMD ["node", "run"]
