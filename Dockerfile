FROM eclipse-temurin:25-jdk AS build
WORKDIR /source
COPY . .
RUN bin/build-archive \
    && mkdir /opt/livemirror \
    && tar -xzf distribution/target/livemirror-*.tar.gz -C /opt/livemirror --strip-components=1

FROM eclipse-temurin:25-jdk
COPY --from=build /opt/livemirror /opt/livemirror
RUN useradd --system livemirror && install -d -o livemirror /var/lib/livemirror
USER livemirror
VOLUME /var/lib/livemirror
EXPOSE 5440-5443
ENTRYPOINT ["/opt/livemirror/bin/livemirror"]
CMD ["node", "--config", "/etc/livemirror/node.toml"]
