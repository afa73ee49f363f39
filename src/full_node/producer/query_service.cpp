#include "producer/query_service.hpp"

#include "ingress/ingress.hpp"

namespace proofledger {

QueryService::QueryService(const Dependencies& dependencies)
    : replica_(dependencies.replica),
      guard_(dependencies.guard),
      sink_(dependencies.sink),
      repair_block_(dependencies.repair_block),
      conflicts_({.context = dependencies.context,
                  .epochs = *replica_.get_stores().epochs,
                  .header_store = *replica_.get_stores().header_store,
                  .pipeline = pipeline_,
                  .path = dependencies.options.data_directory / "evidence" / "conflicting-finality"}),
      clients_(create_client_service({.runtime = dependencies.context.runtime,
                                      .chain = dependencies.genesis_chain,
                                      .settings = dependencies.options.ingress,
                                      .header_store = *replica_.get_stores().header_store,
                                      .block_store = *replica_.get_stores().block_store,
                                      .outcome_index = replica_.get_stores().outcome_index,
                                      .host = *this,
                                      .data_directory = dependencies.options.data_directory,
                                      .fetch_remote_reads = dependencies.fetch_remote_reads})) {}

void QueryService::report_pending_blocks(Height custody_height) {
  const Height last_height = std::min(custody_height, pipeline_.get_executed_height());
  while (pending_height_ < last_height) clients_->on_block_pending(pipeline_.get_block(++pending_height_).executed);
}

void QueryService::handle_finalized(const CommittedBlockPtr& block) {
  pending_height_ = std::max(pending_height_, block->header.height);
  clients_->on_block_finalized(block);
}

void QueryService::handle_rollback() {
  const Height height = pipeline_.get_executed_height();
  pending_height_ = std::min(pending_height_, height);
  clients_->on_rolled_back(height);
}

void QueryService::handle_replaced_state() {
  pending_height_ = pipeline_.get_finalized_height();
  handle_rollback();
}

void QueryService::add_status(NodeStatus& status) const {
  clients_->add_status(status);
  conflicts_.add_status(status);
}

}  // namespace proofledger
