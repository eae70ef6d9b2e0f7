//! Whole objects in a folder or an S3 store, through blocking calls.
//!
//! It uses no ranged, conditional or multipart request, since stores differ most in those.

mod keys;

use std::collections::BTreeSet;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use cluster::{Endpoint, StoreCredentials, StoreUrl};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, Error, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::runtime::{Builder, Runtime};

use keys::Keys;

/// How to reach a store.
#[derive(Clone, Debug, PartialEq)]
pub struct Access {
    pub url: StoreUrl,
    pub endpoint: Option<Endpoint>,
    pub credentials: Option<StoreCredentials>,
}

fn create_private(path: &std::path::Path) -> Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
    made.with_context(|| format!("cannot create {}", path.display()))
}

fn check_mounted(folder: &std::path::Path) -> Result<()> {
    folder.metadata().map(drop).with_context(|| {
        let folder = folder.display();
        format!(
            "cannot find {folder}. Mount its share, or create that folder to begin the archive anew"
        )
    })
}

impl Access {
    pub fn of(backup: &cluster::Backup) -> Option<Access> {
        let cluster::Backup { to, endpoint, credentials, .. } = backup.clone();
        Some(Access { url: to?, endpoint, credentials })
    }

    /// Finds the mistakes that show without a request to the store.
    pub fn check(&self) -> Result<()> {
        match &self.url {
            StoreUrl::Folder(_) => Ok(()),
            StoreUrl::S3 { .. } => self.s3().map(drop),
        }
    }

    /// Opens it for a cluster to write to. The cluster's own folder is private, even where its parent is not.
    ///
    /// A share that is not mounted looks like an empty folder. So nothing is written while the cluster's is missing.
    pub fn open_for(&self, cluster: &str, may_create: bool) -> Result<Bucket> {
        let StoreUrl::Folder(path) = &self.url else { return self.open() };
        let own = path.join(cluster);
        if may_create {
            create_private(&own)?;
        }
        check_mounted(&own)?;
        Ok(Bucket { own_folder: Some(own), ..self.open()? })
    }

    pub fn open(&self) -> Result<Bucket> {
        let store: Box<dyn ObjectStore> = match &self.url {
            StoreUrl::Folder(path) => {
                path.read_dir().with_context(|| format!("cannot open {}", path.display()))?;
                let folder = LocalFileSystem::new_with_prefix(path)?;
                Box::new(folder.with_fsync(true).with_automatic_cleanup(true))
            }
            StoreUrl::S3 { bucket, prefix } => {
                // This fails only if it has been done before.
                #[allow(
                    deprecated,
                    reason = "ring lacks post-quantum algorithms, here as between nodes"
                )]
                let _ = rustls::crypto::ring::default_provider().install_default();
                // A caller that can wait tries again by itself, and meanwhile says what is wrong.
                let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
                let store = self.s3()?.with_bucket_name(bucket).with_retry(retry).build();
                Box::new(PrefixStore::new(store.map_err(explain)?, Path::parse(prefix)?))
            }
        };
        let runtime = Builder::new_current_thread().thread_name("bucket").enable_all().build()?;
        Ok(Bucket { store, runtime, own_folder: None })
    }

    fn s3(&self) -> Result<AmazonS3Builder> {
        let mut builder = match &self.credentials {
            Some(StoreCredentials::File(path)) => Keys::read(path)?.builder()?,
            None => Keys::of_environment().builder()?,
            // Only a builder that has no keys asks a metadata service.
            Some(StoreCredentials::Instance) => {
                let service = std::env::var("AWS_EC2_METADATA_SERVICE_ENDPOINT").into_iter();
                service.fold(AmazonS3Builder::from_env(), AmazonS3Builder::with_metadata_endpoint)
            }
        };
        let found = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        let found = found.iter().find_map(|key| builder.get_config_value(key));
        if let Some(text) = self.endpoint.as_ref().map(Endpoint::as_str).or(found.as_deref()) {
            let endpoint: Endpoint = text.parse().map_err(anyhow::Error::msg)?;
            let url = reqwest::Url::parse(endpoint.as_str()).context("the endpoint is no URL")?;
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint.as_str());
            if url.scheme() == "http" {
                // A machine may have no list of authorities, and only a role could need one.
                let needs_none = self.credentials != Some(StoreCredentials::Instance);
                let options = ClientOptions::new().with_no_system_certificates(needs_none);
                builder = builder.with_client_options(options.with_allow_http(true));
            }
            let host = url.host_str().unwrap_or_default().strip_prefix("s3.");
            let region = host.and_then(|it| it.strip_suffix(".amazonaws.com")?.rsplit('.').next());
            builder = region.into_iter().fold(builder, AmazonS3Builder::with_region);
        }
        Ok(builder)
    }
}

/// Several threads may use one at once.
pub struct Bucket {
    store: Box<dyn ObjectStore>,
    runtime: Runtime,
    /// See [`Access::open_for`].
    own_folder: Option<std::path::PathBuf>,
}

impl Bucket {
    /// The object appears whole or not at all, and is durable when this returns.
    pub fn put(&self, name: &str, contents: Bytes) -> Result<()> {
        self.own_folder.as_deref().map_or(Ok(()), check_mounted)?;
        self.run(self.store.put(&Path::parse(name)?, contents.into())).map(drop)
    }

    pub fn get(&self, name: &str) -> Result<Bytes> {
        let path = Path::parse(name)?;
        self.run(async { self.store.get(&path).await?.bytes().await })
    }

    /// The name and size of every object under a folder, at any depth.
    pub fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        let folder = Path::parse(folder)?;
        self.run(async {
            let objects = self.store.list(Some(&folder));
            objects.map_ok(|it| (it.location.into(), it.size)).try_collect().await
        })
    }

    /// The folders directly in a folder, each by the last part of its name.
    pub fn folders(&self, folder: &str) -> Result<BTreeSet<String>> {
        let found = self.run(self.store.list_with_delimiter(Some(&Path::parse(folder)?)))?;
        Ok(found.common_prefixes.iter().filter_map(|it| it.filename().map(String::from)).collect())
    }

    /// Passes over those that are gone already.
    pub fn delete(&self, names: &[String]) -> Result<()> {
        let paths = Vec::from_iter(names.iter().map(|it| Ok(Path::parse(it)?)));
        self.run(async {
            let mut results = self.store.delete_stream(stream::iter(paths).boxed());
            while let Some(result) = results.next().await {
                if !matches!(result, Err(Error::NotFound { .. })) {
                    result?;
                }
            }
            Ok(())
        })
    }

    fn run<T>(&self, request: impl Future<Output = Result<T, Error>>) -> Result<T> {
        self.runtime.block_on(request).map_err(explain)
    }
}

/// The root of a failure, in one line. A store's whole answer may quote the request's credentials.
fn explain(error: Error) -> anyhow::Error {
    let cause = anyhow::Error::new(error).root_cause().to_string();
    let field = |name: &str| {
        let (_, rest) = cause.split_once(&format!("<{name}>"))?;
        rest.split('<').next()
    };
    match field("Code") {
        Some(code) => anyhow!("the store says {code}: {}", field("Message").unwrap_or_default()),
        None => anyhow!("{}", cause.lines().next().unwrap_or_default()),
    }
}
