# From the top of the repository: docker build --file deploy/Dockerfile --tag reweave .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY tools tools
COPY jobs jobs
RUN cargo build --release --locked --bin reweave

FROM debian:bookworm-slim
# For S3 over HTTPS.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
COPY --from=build /source/target/release/reweave /usr/local/bin/reweave
USER 65532:65532
EXPOSE 7420 7421
ENTRYPOINT ["reweave"]
