# From the repository's root: docker build -f deploy/container/Dockerfile -t waybill .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
# Without the commands that inject faults.
RUN cargo build --release --locked --package waybill --no-default-features

FROM debian:bookworm-slim
RUN useradd --uid 10001 --user-group --no-create-home waybill \
    && install -d -m 700 -o waybill -g waybill /var/lib/waybill
COPY --from=build /source/target/release/waybill /usr/local/bin/waybill
# For an archive over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY LICENSE /usr/share/doc/waybill/LICENSE
USER 10001:10001
WORKDIR /var/lib/waybill
VOLUME /var/lib/waybill
# Clients, other nodes, HTTP and cluster clients.
EXPOSE 6379 6380 6380/udp 6381 6382 16382
ENTRYPOINT ["waybill"]
# One node for development. It needs WAYBILL_PASSWORD.
CMD ["serve", "--bind", "0.0.0.0", "--dir", "/var/lib/waybill"]
