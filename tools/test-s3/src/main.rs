//! An S3 server for tests and benchmarks. An object is the plain file `DIR/bucket/key`, however it got there.
//!
//! ```text
//! cargo build --release --manifest-path tools/test-s3/Cargo.toml --target-dir target
//! mkdir -p data/in data/out
//! target/release/test-s3 --listen 127.0.0.1:0 --root data      # prints http://127.0.0.1:PORT when ready
//! REWEAVE_S3_ENDPOINT=http://127.0.0.1:PORT reweave run ...
//! ```
//!
//! Anyone may do anything, signed or not, unless `--access-key` and `--secret-key` are given. Nothing is synced
//! to disk. Faults are set by flags (see `--help`), or replaced while it runs:
//!
//! ```text
//! curl -X POST 'http://127.0.0.1:PORT/_faults?throttle=0.2&cut=0.1'
//! curl -X POST 'http://127.0.0.1:PORT/_faults?fail-after-write=1&only=_delta_log&times=1'
//! curl -X POST  http://127.0.0.1:PORT/_faults      # none
//! curl          http://127.0.0.1:PORT/_faults      # how often each has fired: {"cut":3,"throttle":7}
//! curl          http://127.0.0.1:PORT/_requests    # {"downloads":120,"listings":2}
//! ```

mod faults;
mod objects;

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;

#[derive(Parser)]
#[command(about = "An S3 server for tests and benchmarks")]
struct Options {
    #[arg(long, value_name = "ADDR")]
    listen: String,
    /// Each folder in it is a bucket
    #[arg(long, value_name = "DIR")]
    root: PathBuf,
    /// Refuses requests that are not signed with this key
    #[arg(long, requires = "secret_key")]
    access_key: Option<String>,
    #[arg(long, requires = "access_key")]
    secret_key: Option<String>,
    #[command(flatten)]
    faults: faults::Plan,
    /// Is run when a missing object is read, with the object's path as one more argument, and may make it
    #[arg(last = true, value_name = "COMMAND")]
    maker: Vec<String>,
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let mut builder = S3ServiceBuilder::new(objects::Objects::new(&options.root, options.maker)?);
    let is_open = options.access_key.is_none();
    if let Some((access_key, secret_key)) = options.access_key.zip(options.secret_key) {
        builder.set_auth(SimpleAuth::from_single(access_key, secret_key));
    }
    let server = Arc::new(faults::Server::new(builder.build(), options.faults));

    let address = tokio::net::lookup_host(&options.listen).await?.next().ok_or("no such address")?;
    let socket = if address.is_ipv4() { tokio::net::TcpSocket::new_v4()? } else { tokio::net::TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    // Hundreds of workers connect in the same instant.
    let listener = socket.listen(8192)?;
    println!("http://{}", listener.local_addr()?);

    loop {
        let Ok((connection, _)) = listener.accept().await else {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            continue;
        };
        let _ = connection.set_nodelay(true);
        let server = server.clone();
        let service = service_fn(move |mut request: hyper::Request<Incoming>| {
            if is_open {
                // The library refuses a signature that it has no key to check.
                request.headers_mut().remove(hyper::header::AUTHORIZATION);
            }
            server.clone().answer(request.map(s3s::Body::from))
        });
        tokio::spawn(hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(connection), service));
    }
}
