//! Encodes and decodes DataFusion's physical expressions, however deeply they nest.
//!
//! Protobuf refuses messages that nest a hundred deep, which fifty columns joined by `||` would. So each child of a
//! node is encoded separately, and its parent holds it as opaque bytes.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr_with_converter;
use datafusion_proto::physical_plan::{
    DefaultPhysicalExtensionCodec, PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::{PhysicalExprNode, PhysicalExtensionExprNode, PhysicalPlanNode};
use prost::Message;

use crate::lazy_calls::LazyCall;

const CODEC: DefaultPhysicalExtensionCodec = DefaultPhysicalExtensionCodec {};

pub(crate) fn encode(expression: &Arc<dyn PhysicalExpr>) -> Result<Vec<u8>> {
    let expression = expression.downcast_ref().map_or(expression, |LazyCall([call])| call);
    Ok(serialize_physical_expr_with_converter(expression, &CODEC, &NestedCodec)?.encode_to_vec())
}

pub(crate) fn decode(bytes: &[u8], input: &Schema, functions: &TaskContext) -> Result<Arc<dyn PhysicalExpr>> {
    let node = PhysicalExprNode::decode(bytes).map_err(|error| internal_datafusion_err!("{error}"))?;
    let context = PhysicalPlanDecodeContext::new(functions, &CODEC);
    NestedCodec.default_proto_to_physical_expr(&node, input, &context).map(LazyCall::in_place_of)
}

/// DataFusion calls this converter for each child of a node.
struct NestedCodec;

impl PhysicalProtoConverterExtension for NestedCodec {
    fn physical_expr_to_proto(
        &self,
        child: &Arc<dyn PhysicalExpr>,
        _: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalExprNode> {
        let opaque = PhysicalExtensionExprNode { expr: encode(child)?, inputs: Vec::new() };
        Ok(PhysicalExprNode { expr_type: Some(ExprType::Extension(opaque)), ..Default::default() })
    }

    fn proto_to_physical_expr(
        &self,
        child: &PhysicalExprNode,
        input: &Schema,
        context: &PhysicalPlanDecodeContext,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        match &child.expr_type {
            Some(ExprType::Extension(opaque)) => decode(&opaque.expr, input, context.task_ctx()),
            _ => self.default_proto_to_physical_expr(child, input, context),
        }
    }

    fn execution_plan_to_proto(
        &self,
        _: &Arc<dyn ExecutionPlan>,
        _: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalPlanNode> {
        internal_err!("an expression holds a plan")
    }

    fn proto_to_execution_plan(
        &self,
        _: &PhysicalPlanNode,
        _: &PhysicalPlanDecodeContext,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("an expression holds a plan")
    }
}
