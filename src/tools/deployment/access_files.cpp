#include "deployment/access_files.hpp"

#include "deployment/token_administration.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "net/certificate_authority.hpp"

namespace proofledger {

bool is_development_cluster(const Cluster& cluster) {
  const HostPlan default_host;
  const HostPlan& host = cluster.hosts.front();
  return !cluster.has_topology && cluster.hosts.size() == 1 && host.name == default_host.name &&
         host.address == default_host.address;
}

Status write_access_files(const Cluster& cluster) {
  const ClusterLayout& layout = cluster.layout;
  const CertificateAuthority authority;
  publish_text_file(layout.get_ca_certificate_file(), authority.format_certificate_pem());
  for (const HostPlan& host : cluster.hosts) {
    if (host.count_ledger_nodes() == 0) continue;
    const std::string pem = authority.issue_server_pem({host.address, "localhost", "127.0.0.1"});
    PROOFLEDGER_RETURN_IF_ERROR(write_secret_file(layout.get_tls_file(host.name), "key", pem));
  }
  if (is_development_cluster(cluster)) return {};
  PROOFLEDGER_RETURN_IF_ERROR(issue_token(layout.get_token_registry_file(), layout.get_client_token_file(), "operator",
                                          {.accounts = {AccountRange()}}));
  // The connections of one token share one part of each queue, so every replica has its own.
  for (const NodePlan& node : cluster.nodes) {
    if (node.id.role != NodeRole::replica) continue;
    PROOFLEDGER_RETURN_IF_ERROR(issue_token(layout.get_token_registry_file(), layout.get_holder_token_file(node.id),
                                            format_node_id(node.id), {.accounts = {AccountRange()}}));
  }
  return {};
}

}  // namespace proofledger
