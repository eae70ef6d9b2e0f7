//! The options with which a subcommand logs in to a node, as a client would.

use std::path::PathBuf;

use node::redis_client::Credentials;

#[derive(clap::Args)]
pub struct LoginArgs {
    /// The user to log in as, if the cluster has users
    #[arg(long, default_value = "default")]
    user: String,
    /// That user's password
    #[arg(long, env = "WAYBILL_PASSWORD", hide_env_values = true)]
    password: Option<String>,
    /// A user's certificate, in place of a name and a password
    #[arg(long, value_name = "FILE", requires = "key")]
    cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
    /// The authority of the nodes' NODE.client.pem certificates, if they have such
    #[arg(long, value_name = "FILE")]
    cacert: Option<PathBuf>,
}

impl LoginArgs {
    pub fn credentials(&self) -> Credentials {
        let login = self.password.clone().map(|password| (self.user.clone(), password));
        let certificate = self.cert.clone().zip(self.key.clone());
        Credentials { login, certificate, authority: self.cacert.clone() }
    }
}
