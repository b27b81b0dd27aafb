//! One set of credentials for each cloud, which all of a process's buckets share, and which a worker lends to its slots' processes.
//!
//! The client library would ask for a role once for each bucket, and a fleet's start would then be throttled.
//!
//! Invariant: a process has one request for a cloud's credentials under way at most, and all who wait for it get its outcome.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use object_store::azure::AzureCredential;
use object_store::gcp::GcpCredential;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use crate::messages::root_cause;

/// The library does not say when credentials expire, but renews them minutes ahead. So it is asked again after this long.
const FRESH_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cloud {
    Amazon,
    Google,
    Azure,
}

/// The parts of a credential. There are none if it is a constant, which every process has from its own variables.
pub type Loan = Result<Vec<String>, NoCredentials>;
pub type Lender = Arc<dyn Fn(Cloud) -> BoxFuture<'static, Loan> + Send + Sync>;
pub(crate) type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

/// An error of the library, with all that its [kind](crate::Kind) is told from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoCredentials {
    message: String,
    cause: String,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Passed(String, #[source] std::io::Error);

impl NoCredentials {
    pub fn of(error: &(dyn std::error::Error + 'static)) -> Self {
        let message = match error.downcast_ref() {
            Some(object_store::Error::Generic { source, .. }) => source.to_string(),
            _ => error.to_string(),
        };
        Self { message, cause: root_cause(error).to_string() }
    }
}

pub(crate) trait Lent: Sized + Send + Sync + 'static {
    const CLOUD: Cloud;
    /// As the library's errors name it.
    const STORE: &'static str;
    fn to_parts(&self) -> Vec<String>;
    fn from_parts(parts: &[String]) -> Option<Self>;
}

impl Lent for AwsCredential {
    const CLOUD: Cloud = Cloud::Amazon;
    const STORE: &'static str = "S3";

    fn to_parts(&self) -> Vec<String> {
        [&self.key_id, &self.secret_key].into_iter().chain(&self.token).cloned().collect()
    }

    fn from_parts(parts: &[String]) -> Option<Self> {
        Some(Self { key_id: parts.first()?.clone(), secret_key: parts.get(1)?.clone(), token: parts.get(2).cloned() })
    }
}

impl Lent for GcpCredential {
    const CLOUD: Cloud = Cloud::Google;
    const STORE: &'static str = "GCS";

    fn to_parts(&self) -> Vec<String> {
        vec![self.bearer.clone()]
    }

    fn from_parts(parts: &[String]) -> Option<Self> {
        Some(Self { bearer: parts.first()?.clone() })
    }
}

impl Lent for AzureCredential {
    const CLOUD: Cloud = Cloud::Azure;
    const STORE: &'static str = "MicrosoftAzure";

    fn to_parts(&self) -> Vec<String> {
        if let Self::BearerToken(token) = self { vec![token.clone()] } else { Vec::new() }
    }

    fn from_parts(parts: &[String]) -> Option<Self> {
        parts.first().cloned().map(Self::BearerToken)
    }
}

/// It ends in the credential, and the time at which that came.
type Request<T> = Shared<BoxFuture<'static, Result<(Arc<T>, Instant), NoCredentials>>>;

pub(crate) struct Credentials<T> {
    own: Provider<T>,
    lender: Option<Lender>,
    runtime: Handle,
    latest: Mutex<Option<Request<T>>>,
}

impl<T: Lent> Credentials<T> {
    pub fn new(own: Provider<T>, lender: Option<Lender>, runtime: Handle) -> Arc<Self> {
        Arc::new(Self { own, lender, runtime, latest: Mutex::default() })
    }

    pub async fn lend(&self) -> Loan {
        Ok(self.current().await?.0.to_parts())
    }

    fn current(&self) -> Request<T> {
        let mut latest = self.latest.lock();
        let is_of_use = |request: &Request<T>| match request.peek() {
            Some(outcome) => outcome.as_ref().is_ok_and(|(_, came)| came.elapsed() < FRESH_FOR),
            None => true,
        };
        if let Some(request) = latest.clone().filter(is_of_use) {
            return request;
        }
        let (own, lender) = (self.own.clone(), self.lender.clone());
        let asking = async move {
            let lent = match lender {
                Some(lender) => T::from_parts(&lender(T::CLOUD).await?),
                None => None,
            };
            let credential = match lent {
                Some(lent) => Arc::new(lent),
                None => own.get_credential().await.map_err(|error| NoCredentials::of(&error))?,
            };
            Ok((credential, Instant::now()))
        };
        let asking = self.runtime.spawn(asking).map(|ended| ended.map_err(|error| NoCredentials::of(&error))?);
        let request = latest.insert(asking.boxed().shared()).clone();
        // Its outcome must show above even if all who asked have left, or it might be given out hours later.
        self.runtime.spawn(request.clone());
        request
    }
}

#[async_trait]
impl<T: Lent> CredentialProvider for Credentials<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let (credential, _) =
            self.current().await.map_err(|NoCredentials { message, cause }| object_store::Error::Generic {
                store: T::STORE,
                source: Passed(message, std::io::Error::other(cause)).into(),
            })?;
        Ok(credential)
    }
}

impl<T> std::fmt::Debug for Credentials<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Credentials")
    }
}
