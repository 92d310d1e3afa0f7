# UNTESTED: no Docker daemon was at hand. The archive that it unpacks, and the launcher, are tested.
#
#   ./tern release
#   docker build -f deploy/Dockerfile -t tern tools/cli/target
#
# Then build on it:   FROM tern
#                     COPY game.jar /opt/game/
FROM eclipse-temurin:25-jre

ADD tern-*.tar.gz /opt/
RUN mv /opt/tern-* /opt/tern \
 && /opt/tern/bin/tern train \
 && useradd --system --uid 10001 tern \
 && install -d -o tern /var/lib/tern

USER 10001
VOLUME /var/lib/tern
# Nodes and Java clients; HTTP.
EXPOSE 7100 7101
# The launcher execs the JVM, so SIGTERM reaches the node. Allow it 60 s to hand over.
ENTRYPOINT ["/opt/tern/bin/tern"]
CMD ["node", "--config", "/etc/tern/node.toml"]
